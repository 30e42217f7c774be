using System;

namespace Localemix.Tests {

  internal static class Program {
    public static void Expect(bool condition, string description) {
      if (!condition)
        throw new InvalidOperationException("expected " + description);
    }

    private static void Main(string[] arguments) {
      switch (arguments[0]) {
        case "declarations":
          new DeclarationCheck(arguments[1]).WriteAssertions(arguments[2]);
          break;
        case "conversation":
          new ClusterTests(arguments[1], arguments[2]).TestConversation();
          break;
        case "channel":
          new ClusterTests(arguments[1], arguments[2]).TestChannel();
          break;
        case "errors":
          new ClusterTests(arguments[1], arguments[2]).TestErrors();
          break;
        case "lifetime":
          new ClusterTests(arguments[1], arguments[2]).TestLifetime();
          break;
        default:
          throw new ArgumentException("unknown test " + arguments[0]);
      }
    }
  }

}  // namespace Localemix.Tests
