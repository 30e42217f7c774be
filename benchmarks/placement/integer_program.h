#pragma once

#include <span>
#include <string>
#include <vector>

namespace localemix {

// A mixed integer linear program whose variables lie between 0 and 1.
class IntegerProgram {
 public:
  using Variable = size_t;
  struct Term {
    double coefficient = 1;
    Variable variable = 0;
  };

  Variable AddContinuousVariable(double cost);
  Variable AddBinaryVariable(double cost);
  // `relation` is "=" or "<=".
  void AddConstraint(const std::vector<Term>& terms, std::string_view relation, double bound);

  // Runs the program `cbc`. Throws std::runtime_error unless that proves an optimum.
  double FindMinimum() const;

 private:
  size_t variable_count_ = 0;
  // Sections of a file in the CPLEX LP format.
  std::string objective_;
  std::string constraints_;
  std::string bounds_;
  std::string binaries_;
};

}  // namespace localemix
