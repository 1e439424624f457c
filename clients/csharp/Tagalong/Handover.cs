using System;
using System.Collections.Generic;
using System.Linq;

namespace Tagalong
{
    /// <summary>
    /// What a closed client's unsaved writes must carry when this one repeats them. In a session's text it is "ID=token".
    /// Those tokens name the cut-off site, so no other call could be served with them.
    /// </summary>
    internal sealed class Handover
    {
        /// <summary>By request ID.</summary>
        private readonly Dictionary<string, string> tokens = new();
        /// <summary>The last repeat's token, which stands in for the site's runs so far.</summary>
        private string previous = "";
        /// <summary>The ID of the last repeat that has gone on after a loss.</summary>
        private string mended = "";

        public static string TextOf(string id, string session) => string.Join(",", Session.Tokens(session).Select(token => $"{Uri.EscapeDataString(id)}={token}"));

        /// <summary>Keeps the parts of a session that are for one request each, and gives the rest.</summary>
        public List<string> Take(string session)
        {
            var parts = Session.Tokens(session).ToLookup(part => part.Contains("="));
            foreach (var part in parts[true])
            {
                var at = part.LastIndexOf('=');
                var id = Uri.UnescapeDataString(part.Substring(0, at));
                tokens[id] = Session.Join(Has(id) ? tokens[id] : "", part.Substring(at + 1));
            }
            return parts[false].ToList();
        }

        public bool Has(string id) => tokens.ContainsKey(id);

        public string SessionFor(string id, string held) => Has(id) ? Session.Join($"{tokens[id]},{previous}", held) : held;

        /// <summary>Gives what a repeat that is local again depends on. The session that it carried may cover its own first run.</summary>
        public string CausesOf(Request sent) => tokens.TryGetValue(sent.Id, out var own) ? own : sent.Session;

        public void NoteSaved(string id, string token)
        {
            if (tokens.Remove(id)) previous = token;
        }

        /// <summary>Has a repeat go on without lost writes that it had seen, as a kept write does. Reports whether to send it again.</summary>
        public bool Mend(string id, string remains)
        {
            if (!tokens.Remove(id, out var own) || mended == id) return false;
            (tokens[id], mended, previous) = (Session.Join(Session.ReceiptsIn(own), remains), id, "");
            return true;
        }
    }
}
