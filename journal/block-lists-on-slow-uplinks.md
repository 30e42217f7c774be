# A full block list delays joins and failovers on a slow uplink (client6-6: open)

With 2,000 blocks and 256 kbit/s, a model-run tester's player was first heard after 5.5 to 7.3 s. Each candidate link gets the whole list at once,
and must carry no voice before its end. One copy takes about 0.8 s at that rate (computed).
Sending it to one link at a time would delay the standby, and was not tried. Test: `JoinWithAFullListOnASlowUplinkTakesAtMostTwoSeconds`.
It uses 128 kbit/s, because its three near sites pass at 256.
