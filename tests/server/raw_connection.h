#pragma once

#include <gtest/gtest.h>

#include "net/socket_address.h"
#include "server/process/files.h"

namespace localemix {

inline FileDescriptor OpenConnection(const Address& address) {
  FileDescriptor connection(socket(AF_INET, SOCK_STREAM, 0));
  const SocketAddress destination = ToSocketAddress(address);
  EXPECT_EQ(connect(connection.GetValue(), &destination.generic, sizeof(destination)), 0);
  return connection;
}

// Returns all that the server sends in response to `request`.
inline std::string ExchangeText(const Address& address, const std::string& request) {
  const FileDescriptor connection = OpenConnection(address);
  send(connection.GetValue(), request.data(), request.size(), MSG_NOSIGNAL);
  shutdown(connection.GetValue(), SHUT_WR);
  return ReadToEnd(connection, "response").value_or("");
}

}  // namespace localemix
