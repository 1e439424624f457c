using System;
using System.Collections.Generic;

namespace Tagalong
{
    /// <summary>
    /// A group's unanswered writes, in the order that they were started.
    ///
    /// Each is sent at once and names the one before, and the group refuses it unless that has run. It is then parked, and goes
    /// again when that one has. A write that ends with its outcome unknown keeps its place, given up, until the group has settled it.
    /// </summary>
    internal sealed class Line
    {
        public Place? Last { get; set; }

        /// <summary>The calls not given up.</summary>
        public int Wanted { get; set; }

        /// <summary>The others.</summary>
        public List<Place> GivenUp { get; } = new();

        public Stops Stops { get; } = new();

        /// <summary>Counts attempts.</summary>
        public long Sendings { get; set; }

        /// <summary>Attempts up to this one may be behind one that was refused as out of turn.</summary>
        public long BrokenAt { get; set; }

        /// <summary>The last attempt that a parked call may make.</summary>
        public double Allowed { get; set; } = double.PositiveInfinity;

        /// <summary>Those that wait although the call before them is under way.</summary>
        public HashSet<Place> Held { get; } = new();

        /// <summary>The serial of the last call to join.</summary>
        public long Latest { get; private set; }

        /// <summary>Of any call in the line that goes on despite it.</summary>
        public TagalongException? LastError { get; set; }

        /// <summary>A call that may be a read doesn't wait at first: writes may be out of service while it is not.</summary>
        public Place Join(Call call, bool mayRead)
        {
            var place = new Place(this, call, parked: !mayRead);
            (Latest, Last) = (call.Serial, place);
            Wanted++;
            Settle();
            return place;
        }

        /// <summary>Sends the given-up calls again, marked so, if any call waits behind them.</summary>
        public void Settle()
        {
            foreach (var place in Wanted > 0 ? GivenUp.ToArray() : Array.Empty<Place>()) place.Settle();
        }
    }
}
