using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using System.Xml.Linq;

namespace Tagalong
{
    /// <summary>Keeps a client's entries those nearest its player.</summary>
    internal sealed class Finder
    {
        private const double HeadStartMs = 300;
        private const double AnswerWithinMs = 10_000;
        private const double SearchEveryMs = 5000;
        private const double SearchAfterMetres = 100;

        private readonly Context context;
        private readonly List<string> seeds;
        private (Position? Position, double At, Task Done)? last;
        /// <summary>Counts searches, so that an earlier one that ends later is ignored.</summary>
        private long searches, adopted;

        public Finder(Context context, IEnumerable<string> urls)
        {
            (this.context, seeds) = (context, urls.Select(Web.CleanUrl).ToList());
            if (seeds.Count == 0) throw new TagalongException(ErrorCode.BadRequest, "no node's URL was given");
        }

        public void Use(IReadOnlyCollection<Entry> entries)
        {
            if (entries.Count == 0) throw new TagalongException(ErrorCode.BadRequest, "no entry was given");
            (last, adopted) = (null, ++searches);
            context.Routes.Set(entries);
        }

        public Task Search(Position? position) =>
            last is ({ } from, _, { IsFaulted: false } done) && position?.MetresTo(from) < SearchAfterMetres ? done : Begin(position);

        public async void SearchAgainIfLost()
        {
            if (last is not var (position, at, done) || !(done.IsFaulted || context.Routes.Failure != null) || context.Loop.Now - at < SearchEveryMs) return;
            try
            {
                await Begin(position);
            }
            catch (TagalongException)
            {
                // Calls report that no entry is in reach.
            }
        }

        private Task Begin(Position? position)
        {
            var known = context.Routes.Links.OrderBy(context.Routes.ConditionOf).Select(link => link.Url);
            last = (position, context.Loop.Now, Adopt(++searches, Discover(known.Union(seeds).ToList(), position)));
            return last.Value.Done;
        }

        private async Task Adopt(long search, Task<List<Entry>> discovery)
        {
            var entries = await discovery;
            if (search < adopted) return;
            adopted = search;
            context.Routes.Set(entries);
        }

        /// <summary>Asks one node after another for the entries nearest a position, without waiting long for any.</summary>
        private async Task<List<Entry>> Discover(List<string> urls, Position? position)
        {
            var query = position is { } p ? FormattableString.Invariant($"?lat={p.Lat:F6}&lon={p.Lon:F6}") : "";
            var token = await context.Tokens.Get();
            var (found, errors, asked) = (Loop.Promise<List<Entry>>(), new List<TagalongException>(), new List<Task>());
            using var done = new CancellationTokenSource();
            foreach (var url in urls.TakeWhile(_ => !found.Task.IsCompleted))
            {
                asked.Add(Ask(url));
                await context.Loop.AtMost(HeadStartMs, Loop.Either(found.Task, Task.WhenAll(asked)));
            }
            await Loop.Either(found.Task, Task.WhenAll(asked));
            done.Cancel();
            return found.Task.IsCompleted ? found.Task.Result : throw errors.Find(error => error.Code != ErrorCode.Unavailable) ?? errors[0];

            async Task Ask(string url)
            {
                try
                {
                    var answer = await Web.Fetch(context, $"{url}/v1/entries{query}", token, AnswerWithinMs, done.Token);
                    var entries = answer.Elements("entries").Elements().Select(e => new Entry(e.Element("url")?.Value ?? "", e.Element("name")?.Value ?? "")).ToList();
                    if (entries.Count == 0) throw new TagalongException(ErrorCode.Unavailable, $"{url} knows no entries");
                    found.TrySetResult(Roams(token) ? entries : Among(entries, urls.Prepend(url).Distinct().ToList()));
                }
                catch (TagalongException error)
                {
                    errors.Add(error);
                }
            }
        }

        /// <summary>Whether a token is a player's or a game server's. Any other may be the admin's, which a stolen edge must never see.</summary>
        private static bool Roams(string token) => token.Split('.').Length == 3 || token.StartsWith("server_", StringComparison.Ordinal);

        /// <summary>Keeps the entries that are at the given URLs, and adds the other URLs behind them.</summary>
        private static List<Entry> Among(List<Entry> found, List<string> urls) =>
            found.Where(entry => urls.Contains(entry.Url)).Concat(urls.Except(found.Select(entry => entry.Url)).Select(url => new Entry(url))).ToList();
    }
}
