using System;

namespace Tagalong
{
    /// <summary>A client's line to one entry, across reconnections.</summary>
    internal sealed class Link
    {
        private const double SteadyAfterMs = 10_000;

        private readonly Context context;
        private Connection? connection;
        private IDisposable? redial;
        private bool dialling;
        private int failures;

        public Link(Context context, Entry entry) => (this.context, Url, Name) = (context, entry.Url, entry.Name);

        public string Url { get; }

        public string Name { get; private set; }

        public string Label => Name == "" ? Url : Name;

        /// <summary>Set only while the entry takes calls.</summary>
        public Connection? Connection => connection?.Node == "" ? null : connection;

        /// <summary>Why the last connection ended, until the next is open.</summary>
        public TagalongException? Failure { get; private set; }

        public bool Attached { get; private set; }

        /// <summary>Until then it is avoided, because it stayed silent on a call or could not serve it.</summary>
        public double SuspectUntil { get; set; }

        /// <summary>When it last served a group that is not causal.</summary>
        public double ServedAt { get; set; } = -1;

        /// <summary>Calls that wait for an answer here. They keep the link open after the player has left its cell.</summary>
        public int Attempts { get; set; }

        /// <summary>When the client found it to be out, if it is.</summary>
        public double? OutSince { get; set; }

        /// <summary>Until then a spare keeps its connection, though it is no longer attached.</summary>
        public double KeptUntil { get; set; }

        /// <summary>Another entry called it silent when the client last steered.</summary>
        public bool Accused { get; set; }

        /// <summary>The entry diverts the clients with the lowest lots first.</summary>
        public ulong Lot { get; } = Chance.Bits48() % 100;

        public void Attach()
        {
            if (Attached) return;
            (Attached, OutSince) = (true, null);
            if (connection == null) context.Loop.Post(Dial);
        }

        /// <summary>Detaches it, but keeps the connection of a spare that is still near.</summary>
        public void Rest(bool near)
        {
            if (near && Connection != null && context.Loop.Now < KeptUntil) Attached = false;
            else Detach();
        }

        public void Detach()
        {
            var last = connection;
            (Attached, connection, Failure) = (false, null, null);
            redial?.Dispose();
            last?.End(new(ErrorCode.Unavailable, $"the client has left {Label}"));
        }

        public void Authenticate(string token) => connection?.Authenticate(token);

        private async void Dial()
        {
            if (dialling || connection != null) return;
            dialling = true;
            try
            {
                var token = await context.Tokens.Get();
                if (Attached) Connect(token);
            }
            catch (TagalongException noToken)
            {
                if (Attached) Fail(noToken);
            }
            finally
            {
                dialling = false;
            }
        }

        private void Connect(string token)
        {
            var began = context.Loop.Now;
            Connection? made = null;
            connection = made = new Connection(context, Url, token, Changed, context.Routes.Notice);

            void Changed()
            {
                if (made == null || made != connection) return;
                if (!Attached)
                {
                    Detach();
                    return;
                }
                if (made.Ended is { } cause)
                {
                    if (made.Dead || (made.Node != "" && context.Loop.Now - began > SteadyAfterMs)) failures = 0;
                    Fail(cause);
                    return;
                }
                (Name, Failure) = (made.Node, null);
                context.Routes.Steer();
            }
        }

        private void Fail(TagalongException cause)
        {
            (connection, Failure) = (null, cause);
            redial = context.Loop.After(Chance.Backoff(failures++, 100, 2000), Dial);
            context.Routes.Steer();
        }
    }
}
