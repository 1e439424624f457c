using System.Collections.Generic;

namespace Tagalong
{
    /// <summary>What a client could not save before it closed.</summary>
    public sealed class Closed
    {
        internal Closed(IReadOnlyList<UnsavedWrite> unsaved, TagalongException? refusal) => (Unsaved, Refusal) = (unsaved, refusal);

        /// <summary>In order. They are lost if their site's disk is.</summary>
        public IReadOnlyList<UnsavedWrite> Unsaved { get; }

        /// <summary>Names each write that was refused for good when sent again, and that no flush has reported.</summary>
        public TagalongException? Refusal { get; }
    }

    /// <summary>A write that only a cut-off site held. To make sure of it, call it again under its ID through another client.</summary>
    public sealed class UnsavedWrite
    {
        private readonly Request request;

        internal UnsavedWrite(Request request) => this.request = request;

        /// <summary>Its function's name.</summary>
        public string Function => request.Name.Function;

        /// <summary>Its group's name.</summary>
        public string Group => request.Name.Group;

        /// <summary>Its method's name.</summary>
        public string Method => request.Method;

        /// <summary>As it was sent.</summary>
        public byte[] Argument => request.Argument;

        /// <summary>Its request ID.</summary>
        public string Id => request.Id;

        /// <summary>What it had seen. Add it to the other client's session, or an earlier write may land later.</summary>
        public string Session => request.Session;
    }
}
