using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using System.Xml.Linq;

namespace Tagalong
{
    /// <summary>Spare names for new groups. A group with such a name is born near the player, and its first call is as fast as any other.</summary>
    public sealed class Names
    {
        private const int Spares = 2;
        /// <summary>After a quarter of an hour, a name's first call goes by the directory.</summary>
        private const double SpareLastsMs = 10 * 60_000;
        /// <summary>A phone between two cells changes entries every few seconds.</summary>
        private const double AwayLastsMs = 20_000;
        private const double RestAfterFailureMs = 30_000;
        private const double AnswerWithinMs = 5000;

        private readonly Context context;
        private readonly string function, prefix;
        private Queue<string> spare = new();
        private Link? from;
        private double thereOn, mintedOn, restUntil;

        internal Names(Context context, string function, string prefix) => (this.context, this.function, this.prefix) = (context, function, prefix);

        private double Date => context.Loop.Date;

        /// <summary>Gives an unused name, at once if one is spare. Keep it for retries: it always names the same group.</summary>
        public Task<string> NextAsync(CancellationToken cancellationToken = default) => context.Loop.Run(async () =>
        {
            var name = Date - mintedOn < SpareLastsMs && spare.Count > 0 ? spare.Dequeue() : (await Mint(1, cancellationToken))[0];
            Tend();
            return name;
        });

        /// <summary>Renews the spare names if they are used up, old, or from an entry that the player has left.</summary>
        internal async void Tend()
        {
            var home = context.Routes.Home;
            var nearby = context.Routes.Links.Any(link => link == from && link.OutSince == null);
            if (from == home || nearby) thereOn = Date; // a neighbour's names are nearly as good as home's
            var near = Date - thereOn < AwayLastsMs;
            if ((spare.Count > 0 && near && Date - mintedOn < SpareLastsMs / 2) || context.Loop.Now < restUntil) return;
            restUntil = context.Loop.Now + RestAfterFailureMs;
            try
            {
                var names = await Mint(Spares, default);
                (spare, from, mintedOn, restUntil) = (new Queue<string>(names), home, Date, 0);
            }
            catch (TagalongException)
            {
                // NextAsync reports it.
            }
        }

        /// <summary>Asks the entry, and then the others.</summary>
        private async Task<List<string>> Mint(int count, CancellationToken cancellationToken)
        {
            if (context.Closing) throw TagalongException.Closed();
            var token = context.Tokens.Get();
            await Loop.Within(token, cancellationToken);
            var body = Web.Field("root", "object", Web.Field("prefix", "string", prefix), Web.Field("count", "number", count));
            var failure = new TagalongException(ErrorCode.Unavailable, "no entry is in reach");
            foreach (var link in context.Routes.Links.OrderBy(link => link != context.Routes.Home).ToList())
            {
                try
                {
                    var url = $"{link.Url}/v1/names/{Uri.EscapeDataString(function)}";
                    var answer = await Web.Fetch(context, url, token.Result, AnswerWithinMs, cancellationToken, body);
                    if (answer.Elements("names").Elements().Select(name => name.Value).ToList() is { Count: > 0 } names) return names;
                }
                catch (TagalongException error) when (error.Unserved || error.Code == ErrorCode.Unavailable)
                {
                    cancellationToken.ThrowIfCancellationRequested();
                    failure = error;
                }
            }
            throw failure;
        }
    }
}
