using System;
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

        /// <summary>Whether any of the tokens stands for writes that only a cut-off site may hold.</summary>
        public static bool NamesSheet(string session) => session.Contains('.');

        /// <summary>Gives tokens that demand only what has been saved.</summary>
        public static string WithoutSheets(string session) => string.Join(",", Tokens(session).Select(token => token.Split('.')[0]).Distinct());

        public static string[] Tokens(string session) => session.Split(',', StringSplitOptions.RemoveEmptyEntries);
    }
}
