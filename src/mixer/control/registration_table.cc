#include "mixer/control/registration_table.h"

#include <algorithm>

namespace localemix {

void RegistrationTable::AddRegistration(PlayerId player_id, const Registration& registration) {
  Registrations& registrations = recent_[player_id];
  const auto stored =
      std::ranges::find(registrations, registration.mixer_id, &Registration::mixer_id);
  if (stored == registrations.end()) return registrations.push_back(registration);
  stored->login = std::min(stored->login, registration.login);
  stored->lookup_time = std::max(stored->lookup_time, registration.lookup_time);
}

void RegistrationTable::AdvanceLogin(PlayerId player_id, NodeId mixer_id, const Login& login) {
  for (auto* players : {&recent_, &older_}) {
    const auto entry = players->find(player_id);
    if (entry == players->end()) continue;
    for (Registration& registration : entry->second) {
      if (registration.mixer_id == mixer_id)
        registration.login = std::max(registration.login, login);
    }
  }
}

RegistrationTable::Registrations RegistrationTable::ListRegistrations(PlayerId player_id) const {
  Registrations registrations;
  for (const auto* players : {&recent_, &older_}) {
    const auto entry = players->find(player_id);
    if (entry != players->end())
      registrations.insert(registrations.end(), entry->second.begin(), entry->second.end());
  }
  return registrations;
}

}  // namespace localemix
