using System;
using System.Collections;
using System.Collections.Generic;
using System.Globalization;
using System.Text;

namespace Tagalong
{
    /// <summary>Turns JSON into null, bool, double, long, ulong, string, List and Dictionary, and back.</summary>
    /// <remarks>The reader of .NET Standard won't do for players' text: it takes a key "__type" for its own, and refuses some characters.</remarks>
    internal sealed class JsonText
    {
        /// <summary>As in a function, a greater integer is written as digits only if it is exact.</summary>
        public const long MaxSafeInteger = (1L << 53) - 1;
        private const int MaxDepth = 500;
        private static readonly CultureInfo Plain = CultureInfo.InvariantCulture;

        private readonly string text;
        private int at;

        private JsonText(string text) => this.text = text;

        /// <summary>Reads what a function wrote, so it lets some flaws pass. Throws only FormatException.</summary>
        public static object? Parse(string text) => Whole(text, reader => reader.Value(0));

        /// <summary>Gives an object's fields as they were written, however deep or exact. Throws only FormatException.</summary>
        public static Dictionary<string, Raw> SplitObject(string text) =>
            Whole(text, reader => reader.Take("{") ? reader.RestOfObject(reader.RawValue) : throw reader.Malformed());

        public static string Write(object? value)
        {
            var json = new StringBuilder();
            Write(json, value, 0);
            return json.ToString();
        }

        private static T Whole<T>(string text, Func<JsonText, T> read)
        {
            var reader = new JsonText(text);
            var value = read(reader);
            reader.SkipSpace();
            return reader.at == text.Length ? value : throw reader.Malformed();
        }

        private object? Value(int depth)
        {
            if (depth > MaxDepth) throw Malformed();
            if (Take("\"")) return RestOfString();
            if (Take("{")) return RestOfObject(() => Value(depth + 1));
            if (Take("["))
            {
                var items = new List<object?>();
                for (var first = true; More("]", first); first = false) items.Add(Value(depth + 1));
                return items;
            }
            return Take("true") ? true : Take("false") ? false : Take("null") ? null : Number();
        }

        private Dictionary<string, T> RestOfObject<T>(Func<T> value)
        {
            var fields = new Dictionary<string, T>();
            for (var first = true; More("}", first); first = false)
            {
                var key = Take("\"") ? RestOfString() : throw Malformed();
                fields[key] = Take(":") ? value() : throw Malformed();
            }
            return fields;
        }

        private Raw RawValue()
        {
            SkipSpace();
            var (start, depth) = (at, 0);
            do
            {
                if (Take("{") || Take("[")) depth++;
                else if (depth > 0 && (Take("}") || Take("]"))) depth--;
                else if (depth == 0 || !(Take(",") || Take(":"))) Value(0);
            } while (depth > 0);
            return new(text.Substring(start, at - start));
        }

        private bool More(string end, bool first) => !Take(end) && (first || Take(",") ? true : throw Malformed());

        private object Number()
        {
            var start = at;
            while (at < text.Length && text[at] is (>= '0' and <= '9') or '-' or '+' or '.' or 'e' or 'E') at++;
            var digits = text.Substring(start, at - start);
            if (long.TryParse(digits, NumberStyles.AllowLeadingSign, Plain, out var n) && n is > MaxSafeInteger or < -MaxSafeInteger) return n;
            if (ulong.TryParse(digits, NumberStyles.None, Plain, out var large) && large > long.MaxValue) return large;
            return double.TryParse(digits, NumberStyles.Float, Plain, out var number) ? number : throw Malformed();
        }

        private string RestOfString()
        {
            var found = new StringBuilder();
            for (var c = Next(); c != '"'; c = Next()) found.Append(c == '\\' ? Escaped() : c);
            return found.ToString();
        }

        private char Escaped()
        {
            var c = Next();
            if (c == 'u') return (char)ushort.Parse(new string(new[] { Next(), Next(), Next(), Next() }), NumberStyles.AllowHexSpecifier, Plain);
            return "\"\\/bfnrt".IndexOf(c) is var index and >= 0 ? "\"\\/\b\f\n\r\t"[index] : throw Malformed();
        }

        private char Next() => at < text.Length ? text[at++] : throw Malformed();

        private bool Take(string token)
        {
            SkipSpace();
            var found = string.CompareOrdinal(text, at, token, 0, token.Length) == 0;
            if (found) at += token.Length;
            return found;
        }

        private void SkipSpace()
        {
            while (at < text.Length && text[at] is ' ' or '\t' or '\n' or '\r') at++;
        }

        private FormatException Malformed() => new($"the result is not JSON, or is too deep, at character {at}");

        private static void Write(StringBuilder json, object? value, int depth)
        {
            if (depth > MaxDepth) throw new ArgumentException("the argument is too deep, or holds itself");
            switch (value)
            {
                case string text:
                    json.Append('"');
                    foreach (var c in text)
                    {
                        if (c is < ' ' or '"' or '\\' || char.IsSurrogate(c)) json.Append("\\u").Append(((int)c).ToString("x4", Plain));
                        else json.Append(c);
                    }
                    json.Append('"');
                    break;
                case IDictionary fields:
                    WriteAll(json, '{', fields.Keys, '}', key =>
                    {
                        Write(json, key as string ?? throw new ArgumentException("a dictionary's keys must be strings"), depth);
                        Write(json.Append(':'), fields[key!], depth + 1);
                    });
                    break;
                case IEnumerable items:
                    WriteAll(json, '[', items, ']', item => Write(json, item, depth + 1));
                    break;
                default:
                    json.Append(Scalar(value));
                    break;
            }
        }

        private static void WriteAll(StringBuilder json, char open, IEnumerable parts, char close, Action<object?> write)
        {
            var start = json.Append(open).Length;
            foreach (var part in parts)
            {
                if (json.Length > start) json.Append(',');
                write(part);
            }
            json.Append(close);
        }

        private static string Scalar(object? value) => value switch
        {
            null => "null",
            Raw raw => raw.Text,
            bool truth => truth ? "true" : "false",
            float number => Scalar((double)number),
            double number when !double.IsNaN(number) && !double.IsInfinity(number) => number.ToString(Math.Abs(number) > MaxSafeInteger ? "E16" : "G17", Plain),
            long or int or short or sbyte or ulong or uint or ushort or byte => Convert.ToString(value, Plain)!,
            _ => throw new ArgumentException($"{value} can't be sent as JSON: give null, a bool, a finite number, a string, a list or a dictionary"),
        };

        /// <summary>A value as it was written.</summary>
        public sealed record Raw(string Text);
    }
}
