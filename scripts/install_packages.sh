#!/bin/bash
# Usage: install_packages.sh LIST_FILE...
# Installs the listed Debian packages that are missing, and starts none of their services.
set -euo pipefail

# Includes the names that an installed package provides.
list_installed_packages() {
  dpkg-query --show --showformat '${db:Status-Status} ${Package}, ${Provides}\n' |
    sed -n 's/^installed //p' | tr , '\n' | awk 'NF { print $1 }'
}

required_packages=$(sort -u "$@")
installed_packages=$(list_installed_packages)
missing_packages=()
for package in $required_packages; do
  grep -qxF "$package" <<<"$installed_packages" || missing_packages+=("$package")
done
((${#missing_packages[@]} > 0)) || exit 0
((EUID == 0)) || exec sudo "$0" "$@"

policy_file=/usr/sbin/policy-rc.d
if [[ ! -e $policy_file ]]; then
  trap 'rm -f "$policy_file"' EXIT
  printf '#!/bin/sh\nexit 101\n' >"$policy_file" # 101 forbids the start of a service.
  chmod +x "$policy_file"
fi

echo "Installing ${missing_packages[*]}"
apt-get update -qq
DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends "${missing_packages[@]}"

# The services of these packages would otherwise start at the next boot.
for package in "${missing_packages[@]}"; do
  case $package in
    etcd-server | janus | prometheus) /usr/sbin/update-rc.d "${package%-server}" disable ;;
  esac
done
