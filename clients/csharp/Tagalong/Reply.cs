using System;
using System.Text;

namespace Tagalong
{
    /// <summary>A group's level.</summary>
    public enum Consistency
    {
        /// <summary>A read shows every write that was acknowledged before it began.</summary>
        Strict = 1,
        /// <summary>A read may lag by the function's bound.</summary>
        Bounded,
        /// <summary>A read shows all that this client has written or seen.</summary>
        Causal,
    }

    /// <summary>How far a write has spread.</summary>
    public enum Saved
    {
        /// <summary>The call was a read.</summary>
        None,
        /// <summary>It survives the loss of any one disk.</summary>
        Yes,
        /// <summary>It shows at a cut-off site, and is saved when the cut heals.</summary>
        Local,
    }

    /// <summary>What slowed a call down: the flags of Tagalong-Path.</summary>
    [Flags]
    public enum Detours
    {
    #pragma warning disable CS1591 // docs/reference/api.md describes them
        None = 0,
        ColdRoute = 1,
        Rerouted = 2,
        Retried = 4,
        Failover = 8,
        CaughtUp = 16,
        /// <summary>The write also stopped other attempts at the failed writes before it.</summary>
        Stopped = 32,
    #pragma warning restore CS1591
    }

    /// <summary>The outcome of a call, or one state of a watch.</summary>
    public class Reply
    {
        private readonly Delivery delivery;

        internal Reply(Delivery delivery) => this.delivery = delivery;

        /// <summary>The result as the function gave it.</summary>
        public byte[] Bytes => delivery.Answer.Bytes;

        /// <summary>The result as text.</summary>
        public string Text => Encoding.UTF8.GetString(Bytes);

        /// <summary>The group's level.</summary>
        public Consistency Consistency => delivery.Answer.Level ?? Consistency.Strict;

        /// <summary>How far a write has spread.</summary>
        public Saved Saved => delivery.Answer.Saved;

        /// <summary>What slowed the call down.</summary>
        public Detours Path => delivery.Answer.Path;

        /// <summary>This call gave birth to the group.</summary>
        public bool Created => delivery.Answer.Created;

        /// <summary>Of the group's owner.</summary>
        public ulong Epoch => delivery.Answer.Epoch;

        /// <summary>Of the group's state.</summary>
        public ulong Version => delivery.Answer.Version;

        /// <summary>Of the code that ran.</summary>
        public ulong FunctionVersion => delivery.Answer.FunctionVersion;

        /// <summary>The node that ran the function.</summary>
        public string Node => delivery.Answer.Node;

        /// <summary>The request ID. Empty for a watch.</summary>
        public string Id => delivery.Id;

        /// <summary>The entry that answered.</summary>
        public string Entry => delivery.Entry;

        /// <summary>How often the call or the watch was sent.</summary>
        public int Attempts => delivery.Attempts;

        /// <summary>Set on a watch's reply if a write that the client had seen is gone for good, and the result is without it.</summary>
        public bool SessionLost => delivery.SessionLost;
    }

    /// <summary>A reply whose result is JSON.</summary>
    public sealed class Reply<T> : Reply
    {
        private readonly Lazy<T> value;

        internal Reply(Delivery delivery, IJson json) : base(delivery) => value = new Lazy<T>(() => Bytes.Length == 0 ? default! : json.Read<T>(Text));

        /// <summary>The result, decoded on first use: a write that has run doesn't fail for a result of another shape.</summary>
        public T Value => value.Value;
    }

    internal sealed record Delivery(Answer Answer, string Id, string Entry, int Attempts, bool SessionLost = false);
}
