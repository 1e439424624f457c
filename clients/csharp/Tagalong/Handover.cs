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

        public void Note(string id, Answer answer)
        {
            if (answer.SessionLost) tokens.Remove(id);
            else if (answer.Saved != Saved.None && tokens.Remove(id)) previous = answer.Session;
        }
    }
}
