using System;
using System.Collections.Generic;
using System.Linq;

namespace Tagalong
{
    /// <summary>The parts of one client, which all run in its loop.</summary>
    internal sealed class Context
    {
        public Context(ClientOptions options)
        {
            Loop = new Loop(options.Platform);
            (Clock, Tokens, Routes, Lifeline, WatchQueue) = (new(Loop), new(Loop, options), new(this), new(this), new(Loop));
        }

        public Loop Loop { get; }
        public Clock Clock { get; }
        public Tokens Tokens { get; }
        public Routes Routes { get; }
        public Lifeline Lifeline { get; }
        public WatchQueue WatchQueue { get; }
        public Allowance Allowance { get; } = new();
        public Budget Budget { get; } = new();
        public Dictionary<GroupName, Past> Pasts { get; } = new();

        /// <summary>Those under way, in the order that they were started.</summary>
        public SortedSet<Operation> Operations { get; } = new();

        /// <summary>Whether each method that has answered is a write.</summary>
        public Dictionary<(string Function, string Method), bool> Writes { get; } = new();

        /// <summary>Counts operations.</summary>
        public long Started { get; set; }

        /// <summary>Only a flush still makes calls.</summary>
        public bool Closing { get; set; }

        public bool Closed { get; set; }

        public List<Past> Unsaved => Pasts.Values.Where(past => past.Unsaved).ToList();

        /// <summary>By the later of the clocks that an ID may have.</summary>
        public double LatestDate => Math.Max(Loop.Date, Clock.Now);

        public Past PastOf(GroupName name) => Pasts.TryGetValue(name, out var past) ? past : Pasts[name] = new Past(this, name);
    }
}
