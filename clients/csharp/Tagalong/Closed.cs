using System;
using System.Collections.Generic;

namespace Tagalong
{
    /// <summary>What a client knew of its local writes when it closed.</summary>
    public sealed class Closed
    {
        internal Closed(IReadOnlyList<UnsavedWrite> unsaved, TagalongException? refusal) => (Unsaved, Refusal) = (unsaved, refusal);

        /// <summary>One for each group whose local writes were not known to be saved.</summary>
        public IReadOnlyList<UnsavedWrite> Unsaved { get; }

        /// <summary>The session_lost that no flush has reported.</summary>
        public TagalongException? Refusal { get; }
    }

    /// <summary>
    /// Stands for a group's local writes, which their site saves when the cut heals.
    /// To learn whether it has, add the session to another client's. Then flush, or make this call, which waits for them.
    /// </summary>
    public sealed class UnsavedWrite
    {
        internal UnsavedWrite(GroupName name, string session) => (Function, Group, Session) = (name.Function, name.Group, session);

        /// <summary>Its function's name.</summary>
        public string Function { get; }

        /// <summary>Its group's name.</summary>
        public string Group { get; }

        /// <summary>Its method's name.</summary>
        public string Method => Call.FlushMethod;

        /// <summary>Empty.</summary>
        public byte[] Argument => Array.Empty<byte>();

        /// <summary>Empty: the call needs none.</summary>
        public string Id => "";

        /// <summary>What the player had made and seen there.</summary>
        public string Session { get; }
    }
}
