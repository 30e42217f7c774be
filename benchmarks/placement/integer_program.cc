#include "benchmarks/placement/integer_program.h"

#include <fmt/format.h>

#include <cstdio>
#include <fstream>

#include "base/text.h"
#include "tests/support/temporary_directory.h"

namespace localemix {

IntegerProgram::Variable IntegerProgram::AddContinuousVariable(double cost) {
  objective_ += fmt::format(" {:+.9f} x{}\n", cost, variable_count_);
  bounds_ += fmt::format(" 0 <= x{} <= 1\n", variable_count_);
  return variable_count_++;
}

IntegerProgram::Variable IntegerProgram::AddBinaryVariable(double cost) {
  binaries_ += fmt::format(" x{}\n", variable_count_);
  return AddContinuousVariable(cost);
}

void IntegerProgram::AddConstraint(const std::vector<Term>& terms, std::string_view relation,
                                   double bound) {
  for (const Term& term : terms)
    constraints_ += fmt::format(" {:+} x{}\n", term.coefficient, term.variable);
  constraints_ += fmt::format(" {} {}\n", relation, bound);
}

double IntegerProgram::FindMinimum() const {
  const TemporaryDirectory temporary_directory;
  const std::string directory = temporary_directory.GetPath();
  std::ofstream(directory + "/program.lp")
      << fmt::format("Minimize\n obj:{}Subject To\n{}Bounds\n{}Binaries\n{}End\n", objective_,
                     constraints_, bounds_, binaries_);
  const std::string command =
      fmt::format("cbc {0}/program.lp solve solution {0}/solution >/dev/null", directory);
  const int exit_status = std::system(command.c_str());
  std::string verdict;
  std::getline(std::ifstream(directory + "/solution"), verdict);
  if (exit_status != 0 || !verdict.starts_with("Optimal")) {
    throw std::runtime_error(
        fmt::format("cbc (package coinor-cbc) ended with status {} and the verdict {}", exit_status,
                    QuoteText(verdict)));
  }
  return std::stod(verdict.substr(verdict.rfind(' ')));
}

}  // namespace localemix
