using System.Collections.Generic;

namespace Tagalong
{
    /// <summary>What a client knew of its local writes when it closed.</summary>
    public sealed class Closed
    {
        internal Closed(IReadOnlyList<UnsavedGroup> unsaved, TagalongException? refusal) => (Unsaved, Refusal) = (unsaved, refusal);

        /// <summary>The groups whose local writes were not known to be saved.</summary>
        public IReadOnlyList<UnsavedGroup> Unsaved { get; }

        /// <summary>The session_lost that no flush has reported.</summary>
        public TagalongException? Refusal { get; }
    }

    /// <summary>A group with local writes, which its site saves when the cut heals.</summary>
    public sealed class UnsavedGroup
    {
        internal UnsavedGroup(GroupName name, string session) => (Function, Group, Session) = (name.Function, name.Group, session);

        /// <summary>Its function's name.</summary>
        public string Function { get; }

        /// <summary>Its own name.</summary>
        public string Group { get; }

        /// <summary>To learn whether they are saved, add this to another client's session, and flush.</summary>
        public string Session { get; }
    }
}
