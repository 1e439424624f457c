using System;
using System.Collections.Generic;
using System.Linq;

#pragma warning disable CS1591 // only the code that `tagalong bindings` writes uses these

namespace Tagalong
{
    /// <summary>The argument or the result of a method that has none.</summary>
    public readonly struct Nothing
    {
    }

    /// <summary>Turns one type into JSON and back, with no reflection, and whatever JSON library the program has.</summary>
    public sealed class Codec<T> : IJson
    {
        internal Codec(Func<object?, T> decode, Func<T, object?> encode) => (Decode, Encode) = (decode, encode);

        internal Func<object?, T> Decode { get; }

        internal Func<T, object?> Encode { get; }

        string IJson.Write(object value) => JsonText.Write(Encode((T)value));

        TResult IJson.Read<TResult>(string json) => (TResult)(object)Decode(JsonText.Parse(json))!;
    }

    /// <summary>The codecs of JSON's own types, from which bindings make the rest. A result of another shape gives a FormatException.</summary>
    public static class Codec
    {
        public static readonly Codec<object?> Any = new(json => json, value => value);
        public static readonly Codec<Nothing> Nothing = new(_ => default, _ => new Dictionary<string, object?>());
        public static readonly Codec<string> String = new(json => As<string>(json, "a string"), value => value);
        public static readonly Codec<bool> Boolean = new(json => As<bool>(json, "true or false"), value => value);
        public static readonly Codec<double> Number = new(json => json is long n ? n : json is ulong large ? large : As<double>(json, "a number"), value => value);

        public static readonly Codec<long> Integer = new(
            json => json is double n && n % 1 == 0 && Math.Abs(n) <= JsonText.MaxSafeInteger ? (long)n : As<long>(json, "a 64-bit integer"), value => value);

        public static Codec<T?> Nullable<T>(Codec<T> codec) where T : struct =>
            new(json => json == null ? null : codec.Decode(json), value => value is { } given ? codec.Encode(given) : null);

        public static Codec<T?> OrNull<T>(Codec<T> codec) where T : class =>
            new(json => json == null ? null : codec.Decode(json), value => value == null ? null : codec.Encode(value));

        /// <summary>For the result of a handler that may return undefined, which is sent as an empty object.</summary>
        public static Codec<T> EmptyAsNull<T>(Codec<T> codec) =>
            new(json => codec.Decode(json is Dictionary<string, object?> { Count: 0 } ? null : json), codec.Encode);

        public static Codec<List<T>> List<T>(Codec<T> item) =>
            new(json => ItemsOf(json).Select(item.Decode).ToList(), list => list?.Select(item.Encode).ToList());

        public static Codec<Dictionary<string, T>> Map<T>(Codec<T> item) => new(
            json => FieldsOf(json).ToDictionary(pair => pair.Key, pair => item.Decode(pair.Value)),
            map => map?.ToDictionary(pair => pair.Key, pair => item.Encode(pair.Value)));

        public static Codec<(T1, T2)> Pair<T1, T2>(Codec<T1> first, Codec<T2> second) => new(
            json => ItemsOf(json) is { Count: 2 } both ? (first.Decode(both[0]), second.Decode(both[1])) : throw new FormatException("expected a pair"),
            pair => new[] { first.Encode(pair.Item1), second.Encode(pair.Item2) });

        public static Codec<T> Object<T>(Func<Fields, T> decode, Func<T, Fields, Fields> encode) where T : class =>
            new(json => decode(new Fields(FieldsOf(json))), value => value == null ? null : encode(value, new Fields(new())).All);

        private static List<object?> ItemsOf(object? json) => As<List<object?>>(json, "an array");

        private static Dictionary<string, object?> FieldsOf(object? json) => As<Dictionary<string, object?>>(json, "an object");

        private static T As<T>(object? json, string what) => json is T value ? value : throw new FormatException($"expected {what}");

        /// <summary>Those of one object. Any that the bindings don't know are ignored, so a function may add some.</summary>
        public sealed class Fields
        {
            internal Fields(Dictionary<string, object?> all) => All = all;

            internal Dictionary<string, object?> All { get; }

            public T Get<T>(string name, Codec<T> codec)
            {
                try
                {
                    return codec.Decode(All.TryGetValue(name, out var json) ? json : null);
                }
                catch (FormatException wrong)
                {
                    throw new FormatException($"{name}: {wrong.Message}");
                }
            }

            public Fields With<T>(string name, T value, Codec<T> codec, bool optional)
            {
                if (value != null || !optional) All[name] = codec.Encode(value);
                return this;
            }
        }
    }
}
