using System;

namespace Tagalong
{
    /// <summary>A client's line to one entry, across reconnections.</summary>
    internal sealed class Link
    {
        private const double SteadyAfterMs = 10_000;
        /// <summary>No call waits for a lookout's connection, and a full node closes those first. So it is dialled at leisure, and more so each time.</summary>
        private const double FirstLookoutDialMs = 4000, LatestLookoutDialMs = 300_000;

        private readonly Context context;
        private Connection? connection;
        private IDisposable? redial;
        private bool dialling;
        private int failures, lookoutDials;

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

        /// <summary>It is suspect only for its silence as the last entry, which any answer ends.</summary>
        public bool OnlySilent { get; set; }

        /// <summary>When it last served a group that is not causal.</summary>
        public double ServedAt { get; set; } = -1;

        /// <summary>Calls that wait for an answer here. They keep the link open after the player has left its cell.</summary>
        public int Attempts { get; set; }

        /// <summary>When the client found it to be out, if it is.</summary>
        public double? OutSince { get; set; }

        /// <summary>It is not attached, but is connected to hear of the entry and the standby, which share a domain.</summary>
        public bool Lookout { get; private set; }

        /// <summary>Another entry called it silent when the client last steered.</summary>
        public bool Accused { get; set; }

        /// <summary>The entry diverts the clients with the lowest lots first.</summary>
        public ulong Lot { get; } = Chance.Bits48() % 100;

        public void Attach()
        {
            if (Attached) return;
            (Attached, Lookout, OutSince) = (true, false, null);
            redial?.Dispose();
            if (connection == null) context.Loop.Post(Dial);
        }

        public void HoldAsLookout()
        {
            if (Lookout) return;
            (Attached, Lookout, Failure) = (false, true, null);
            if (connection == null) DialAtLeisure();
        }

        public void Detach()
        {
            var last = connection;
            (Attached, Lookout, connection, Failure) = (false, false, null, null);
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
                if (Attached || Lookout) Connect(token);
            }
            catch (TagalongException noToken)
            {
                if (Attached || Lookout) Fail(noToken);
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
                if (made.Ended is { } cause)
                {
                    if (made.Dead || (made.Node != "" && context.Loop.Now - began > SteadyAfterMs)) failures = 0;
                    if (context.Loop.Now - began > LatestLookoutDialMs) lookoutDials = 0;
                    Fail(cause);
                    return;
                }
                (Name, Failure) = (made.Node, null);
                context.Routes.Steer();
            }
        }

        private void DialAtLeisure()
        {
            redial?.Dispose();
            redial = context.Loop.After(Chance.Backoff(lookoutDials++, FirstLookoutDialMs, LatestLookoutDialMs), Dial);
        }

        private void Fail(TagalongException cause)
        {
            (connection, Failure) = (null, Lookout ? null : cause);
            if (Lookout) DialAtLeisure();
            else redial = context.Loop.After(Chance.Backoff(failures++, 100, 2000), Dial);
            context.Routes.Steer();
        }
    }
}
