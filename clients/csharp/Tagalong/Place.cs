using System;
using System.Collections.Generic;
using System.Linq;

namespace Tagalong
{
    /// <summary>One call's place in a line.</summary>
    internal sealed class Place
    {
        /// <summary>How many earlier calls one attempt may name.</summary>
        private const int MaxAfter = 32;
        /// <summary>How many given-up calls a line may gather before a call that may be a read is sent only as one.</summary>
        private const int MaxGivenUp = 64;
        /// <summary>How many attempts follow a break at first. Each answer allows two more, so a line that keeps breaking wastes few.</summary>
        private const int FirstWindow = 8;

        private readonly Line line;
        private readonly ulong nonce;
        private Place? before, behind;
        private bool parked;
        /// <summary>The number of its last attempt.</summary>
        private long sending;
        /// <summary>Sends it again as given up, unless that is under way.</summary>
        private Action? resend;

        public Place(Line line, Call holder, bool parked)
        {
            (this.line, Holder, Serial, this.parked, before) = (line, holder, holder.Serial, parked, line.Last);
            nonce = holder.Fresh ? 1 : 2 + Chance.Bits48();
            if (before != null) before.behind = this;
        }

        public Call Holder { get; set; }

        public long Serial { get; }

        public bool GivenUp { get; private set; }

        /// <summary>It is given up, and asks only to be fenced off.</summary>
        public bool CallOff { get; set; }

        /// <summary>It is called off with no argument, under a later write's method.</summary>
        public bool Borrows { get; set; }

        /// <summary>An attempt has said that the client knows it for a write.</summary>
        public bool SentAsWrite { get; private set; }

        /// <summary>Whether a later write has been refused for want of this one.</summary>
        public bool Overtaken => behind != null && sending <= line.BrokenAt;

        /// <summary>Why it has had to wait, if it does.</summary>
        public TagalongException? Obstacle => parked ? line.LastError : null;

        /// <summary>A write that waits for this call. A call-off goes under its method, since a deploy may have taken its own away.</summary>
        public Call? Lender
        {
            get
            {
                var later = behind;
                while (later != null && (later.GivenUp || later.Holder.Writes != true)) later = later.behind;
                return later?.Holder;
            }
        }

        /// <summary>Only a known write may wait, or have given-up calls settled. Sent as a read, this one is answered or found to be a write.</summary>
        private bool GoesAsRead => Holder.Writes != true && !GivenUp && (line.GivenUp.Count >= MaxGivenUp || Named().Count > MaxAfter);

        /// <summary>Whether an attempt must wait, because it would only be refused. The holder is stepped when that may have changed.</summary>
        public bool AwaitsTurn()
        {
            var waiting = before != null && parked;
            if (waiting && (before!.parked || !before.Holder.UnderWay || before.sending <= line.BrokenAt)) return true;
            // If calls went on behind given-up ones, an outage would pile those up.
            var early = waiting && ((line.GivenUp.Count > 0 && !GivenUp) || line.Sendings >= line.Allowed);
            parked = early || (Named().Count > MaxAfter && !GoesAsRead);
            if (parked) line.Held.Add(this);
            return parked;
        }

        /// <summary>Numbers an attempt, and gives what it says of its place: nothing, if it must go as a read.</summary>
        public (long Sending, Order? Order) Send(bool inCut)
        {
            sending = ++line.Sendings;
            behind?.Release();
            var after = Named().Select(place => (place.Holder.Id, place.nonce)).ToList();
            var firm = GivenUp || before != null || behind != null;
            SentAsWrite |= Holder.Writes == true;
            var neverSure = GivenUp && !SentAsWrite && !Borrows && Holder.Fresh;
            return (sending, GoesAsRead ? null : new Order(nonce, firm, Holder.Writes != true, neverSure, GivenUp, CallOff, after, line.Stops.Ids(inCut)));
        }

        /// <summary>Takes in that an attempt was a write and has not run.</summary>
        public void Park(long refused)
        {
            if (refused > line.BrokenAt) (line.BrokenAt, line.Allowed) = (line.Sendings, line.Sendings + FirstWindow);
            parked = true;
            line.Settle();
        }

        /// <summary>Keeps the place of a call that could yet land behind a later one.</summary>
        public void GiveUp(Action sendAgain)
        {
            if (!GivenUp)
            {
                line.Wanted--;
                line.GivenUp.Add(this);
            }
            (GivenUp, parked, sending, resend) = (true, false, 0, sendAgain);
            line.Settle();
        }

        public void Settle()
        {
            if (resend is not { } sendAgain || (Borrows && Lender == null)) return;
            resend = null;
            sendAgain();
        }

        public void Leave()
        {
            if (!line.GivenUp.Remove(this)) line.Wanted--;
            resend = null;
            if (before != null) before.behind = behind;
            if (behind != null) behind.before = before;
            else line.Last = before;
            if (line.Last == null) (line.LastError, line.Allowed) = (null, double.PositiveInfinity);
            line.Allowed += 2;
            behind?.Release();
            foreach (var next in line.Held.OrderBy(place => place.Serial)) next.Release();
            line.Held.Clear();
        }

        private void Release()
        {
            if (parked) Holder.StepSoon();
        }

        /// <summary>A call with its caller's ID may be a repeat, whose record says nothing of the calls before it, so those are named too.</summary>
        private List<Place> Named()
        {
            var named = new List<Place>();
            for (var place = before; place != null && named.Count <= MaxAfter; place = place.before)
            {
                named.Add(place);
                if (place.Holder.Fresh) break;
            }
            return named;
        }
    }
}
