# A client behind DNS64 was never handed over (client2-6)

- **Found by** a model-run tester, with mixers that advertise only IPv4 and a client that reaches them only at other IPv6 addresses.
- **Cause.** Plans and directories name the advertised address, although the client knew a working one of the same mixer.
- **Fix.** `SiteProber::SelectAddress` replaces an IPv4 address that has never answered by the mixer's IPv6 bootstrap address
  that has. A mixer that no host name of the token covers stays unreachable for such a client.
- **Test.** `SiteProberTest.KeepsTheSynthesizedAddressOfAMixerWhoseIpv4AddressIsSilent`.
