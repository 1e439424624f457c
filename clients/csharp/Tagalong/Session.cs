using System;
using System.Collections.Generic;
using System.Linq;

namespace Tagalong
{
    /// <summary>A session is a set of tokens, joined by commas.</summary>
    internal static class Session
    {
        /// <summary>A reply's token covers those that its call carried, but not those of calls that ran beside it.</summary>
        public static string Advance(string held, string carried, string got) =>
            string.Join(",", Tokens(held).Except(Tokens(carried)).Except(Tokens(got)).Union(Tokens(got)));

        public static string Join(string held, string added) => Advance(held, "", added);

        public static string Receipts(IEnumerable<string> tokens) => string.Join(",", tokens.Select(token => $"~{token}"));

        public static string ReceiptsIn(string session) => string.Join(",", Tokens(session).Where(token => token[0] == '~'));

        public static string[] Tokens(string session) => session.Split(',', StringSplitOptions.RemoveEmptyEntries);
    }
}
