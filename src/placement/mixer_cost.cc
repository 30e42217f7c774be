#include "placement/mixer_cost.h"

namespace localemix {

// The coefficients are microseconds, from scripts/fit_cost_model.py and from profiles.
// journal/load-model.md has each source, and
// journal/join-admission.md that of the last two.
double EstimateMixerCost(const MixerWork& work) {
  return 1e-6 * (55 * work.polls +                     //
                 2.5 * work.received_client_packets +  //
                 3.5 * work.received_peer_packets +    //
                 4.5 * work.sent_packets +             //
                 1.8 * work.published_frames +         //
                 0.5 * work.received_frames +          //
                 0.15 * work.sent_frames +             //
                 19 * work.decoded_frames +            //
                 6 * work.mixes +                      //
                 2 * work.encoded_frames +             //
                 0.05 * work.near_pair_frames +        //
                 0.014 * work.far_pair_frames +        //
                 12 * work.hellos +                    //
                 100 * work.new_attachments);
}

}  // namespace localemix
