using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Reflection;
using System.Runtime.InteropServices;
using System.Text.RegularExpressions;

namespace Localemix.Tests {

  // Describes the package's declarations as C++ assertions about the C headers, and checks that
  // they mention every name of those headers.
  internal sealed class DeclarationCheck {
    // An IntPtr stands for any pointer, and a byte also for a bool or a char.
    private const string Preamble =
        @"
#include <localemix/localemix.h>
#include <localemix/token.h>

#include <cstddef>
#include <type_traits>
struct Pointer;
template <class C, class S> constexpr bool kMatches = std::is_same_v<std::remove_const_t<C>, S>;
template <class C> constexpr bool kMatches<C*, Pointer> = true;
template <class C, class S> constexpr bool kMatches<C*, S*> = kMatches<C, S>;
template <> constexpr bool kMatches<bool, uint8_t> = true;
template <> constexpr bool kMatches<char, uint8_t> = true;
template <> constexpr bool kMatches<const char, uint8_t> = true;
template <class R, class... C, class Q, class... S>
constexpr bool kMatches<R(C...), Q(S...)> = kMatches<R, Q> && (kMatches<C, S> && ...);";

    private static readonly Dictionary<Type, string> Structs = new Dictionary<Type, string> {
      [typeof(WorldVector)] = "localemix_vector",
      [typeof(Coordinates)] = "localemix_coordinates",
      [typeof(VoiceEvent)] = "localemix_event",
      [typeof(ChannelEvent)] = "localemix_channel_event",
      [typeof(VoiceStatus)] = "localemix_status",
      [typeof(NativeConfig)] = "localemix_config",
      [typeof(NativePose)] = "localemix_pose",
      [typeof(NativePlayerState)] = "localemix_player_state",
      [typeof(NativeChannelMembership)] = "localemix_channel_membership",
      [typeof(NativeRoleOptions)] = "localemix_role_options",
      [typeof(NativeTokenOptions)] = "localemix_token_options",
    };

    private static readonly Dictionary<Type, string> EnumPrefixes = new Dictionary<Type, string> {
      [typeof(Result)] = "LOCALEMIX_",
      [typeof(Axes)] = "LOCALEMIX_AXES_",
      [typeof(TransmitMode)] = "LOCALEMIX_TRANSMIT_",
      [typeof(MicrophoneProcessing)] = "LOCALEMIX_PROCESS_",
      [typeof(ConnectionState)] = "LOCALEMIX_STATE_",
      [typeof(StateReason)] = "LOCALEMIX_REASON_",
      [typeof(VoiceEventType)] = "LOCALEMIX_EVENT_",
      [typeof(ChannelEventType)] = "LOCALEMIX_CHANNEL_",
    };

    private static readonly Dictionary<Type, string> OtherTypes = new Dictionary<Type, string> {
      [typeof(void)] = "void",
      [typeof(byte)] = "uint8_t",
      [typeof(int)] = "int32_t",
      [typeof(uint)] = "uint32_t",
      [typeof(ulong)] = "uint64_t",
      [typeof(float)] = "float",
      [typeof(UIntPtr)] = "size_t",
      [typeof(IntPtr)] = "Pointer",
      [typeof(ClientHandle)] = "localemix_client*",
      [typeof(SignerHandle)] = "localemix_signer*",
    };

    // Later functions replace these.
    private static readonly string[] OmittedNames = { "localemix_mint_token",
                                                      "localemix_sign_update" };

    private readonly string headers;

    public DeclarationCheck(string includeDirectory) {
      string[] files = Directory.GetFiles(includeDirectory, "*.h", SearchOption.AllDirectories);
      headers = Regex.Replace(string.Concat(files.Select(File.ReadAllText)), @"(?s)/\*.*?\*/", "");
    }

    public void WriteAssertions(string path) {
      string assertions = string.Join(
          "\n", DescribeConstants().Concat(DescribeStructs()).Concat(DescribeFunctions()));
      // Functions, structs and constants.
      MatchCollection names =
          Regex.Matches(headers, @"localemix_\w+(?=\(| \{)|LOCALEMIX_\w+(?= =? ?\d)");
      Program.Expect(names.Count > 0, "declarations in the C headers");
      foreach (Match name in names)
        Program.Expect(
            OmittedNames.Contains(name.Value) || Regex.IsMatch(assertions, $@"\b{name}\b"),
            $"{name} in bindings/csharp");
      File.WriteAllText(path, Preamble + assertions);
    }

    private static string ToSnakeCase(string name) {
      return Regex.Replace(name, "(?<=.)[A-Z]", "_$0").ToLowerInvariant();
    }

    private static string FormatType(Type type) {
      if (type.HasElementType)
        return FormatType(type.GetElementType()) + "*";
      if (type.IsEnum)
        return FormatType(type.GetEnumUnderlyingType());
      return Structs.TryGetValue(type, out string name) ? name : OtherTypes[type];
    }

    private static IEnumerable<string> DescribeConstants() {
      yield return $"static_assert(LOCALEMIX_MAX_TOKEN_SIZE == {NativeMethods.MaxTokenSize});";
      foreach (KeyValuePair<Type, string> entry in EnumPrefixes) {
        foreach (Enum value in Enum.GetValues(entry.Key)) {
          if (value.Equals(MicrophoneProcessing.None))
            continue;  // C has no name for it.
          string name = entry.Value + ToSnakeCase(value.ToString()).ToUpperInvariant();
          yield return $"static_assert({name} == {value:D});";
        }
      }
    }

    private static IEnumerable<string> DescribeStructs() {
      foreach (KeyValuePair<Type, string> entry in Structs) {
        string type = entry.Value;
        FieldInfo[] fields = entry.Key.GetFields(BindingFlags.Instance | BindingFlags.Public |
                                                 BindingFlags.NonPublic);
        yield return $"static_assert(sizeof({type}) == {Marshal.SizeOf(entry.Key)});";
        // A structured binding needs the exact number of fields.
        string names = string.Join(", ", fields.Select(field => field.Name));
        yield return $"void BindFields({type} value) {{ auto [{names}] = value; }}";
        foreach (FieldInfo field in fields) {
          string name = ToSnakeCase(field.Name);
          yield return $"static_assert(offsetof({type}, {name}) == {Marshal.OffsetOf(entry.Key, field.Name)});";
          yield return $"static_assert(kMatches<decltype({type}::{name}), {FormatType(field.FieldType)}>);";
        }
      }
    }

    private static IEnumerable<string> DescribeFunctions() {
      foreach (MethodInfo method in typeof(NativeMethods)
                   .GetMethods(BindingFlags.Static | BindingFlags.Public)) {
        string parameters = string.Join(
            ", ", method.GetParameters().Select(parameter => FormatType(parameter.ParameterType)));
        yield return $"static_assert(kMatches<decltype({method.Name}), {FormatType(method.ReturnType)}({parameters})>);";
      }
    }
  }

}  // namespace Localemix.Tests
