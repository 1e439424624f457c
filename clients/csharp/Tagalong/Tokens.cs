using System;
using System.Threading;
using System.Threading.Tasks;

namespace Tagalong
{
    /// <summary>Holds the current bearer token, and asks its source for one at a time.</summary>
    internal sealed class Tokens
    {
        /// <summary>Keeps a refused token from turning every call into a request to the login service.</summary>
        private const double RenewPauseMs = 1000;
        private const double RenewWithinMs = 30_000;

        private readonly Loop loop;
        private readonly Func<CancellationToken, Task<string>>? source;
        /// <summary>Where the program connected: in Unity, a login must run on the main thread.</summary>
        private readonly SynchronizationContext caller = SynchronizationContext.Current ?? new SynchronizationContext();
        private string current;
        private string failure = "an empty one was given";
        private Task renewal = Task.CompletedTask;
        private double askedAt = double.NegativeInfinity;
        /// <summary>On the cluster's clock. Infinite until an entry says when the token expires; zero once it is refused.</summary>
        private double dueAt;

        public Tokens(Loop loop, ClientOptions options)
        {
            (this.loop, source, current) = (loop, options.TokenSource, options.Token?.Trim() ?? "");
            dueAt = current == "" ? 0 : double.PositiveInfinity;
        }

        public event Action<string>? Renewed;

        /// <summary>A player's token is a JWT.</summary>
        public bool ArePlayers => current.Split('.').Length == 3;

        /// <summary>Whether another attempt may fare better, perhaps with another token.</summary>
        public bool Curable(TagalongException error) => error.Passing || (error.Code == ErrorCode.Unauthenticated && source != null);

        public async Task<string> Get()
        {
            if (dueAt == 0) await Renew();
            return current != "" ? current : throw new TagalongException(ErrorCode.Unauthenticated, $"there is no token: {failure}");
        }

        public void Refused()
        {
            dueAt = 0;
            Renew();
        }

        /// <summary>Gives a token in place of one that was refused, if need be after the source's pause. It may be the same one.</summary>
        public async Task<string> Replace(string token)
        {
            Refused();
            var next = await Get();
            if (next != token || source == null) return next;
            await loop.AtMost(RenewPauseMs, Loop.Promise<bool>().Task);
            Refused();
            return await Get();
        }

        /// <summary>Plans a renewal for when a quarter of the token's remaining life is left.</summary>
        public void ExpiresAt(double expires, double now) => dueAt = Math.Min(dueAt, expires - (expires - now) / 4);

        public void RenewIfDue(double now)
        {
            if (now >= dueAt) Renew();
        }

        private Task Renew()
        {
            if (source != null && renewal.IsCompleted && loop.Now - askedAt >= RenewPauseMs) (askedAt, renewal) = (loop.Now, Ask(source));
            return renewal;
        }

        private async Task Ask(Func<CancellationToken, Task<string>> logIn)
        {
            var (late, given) = (new CancellationTokenSource(), Loop.Promise<(string? Token, string Failure)>());
            caller.Post(async _ =>
            {
                try
                {
                    given.SetResult(((await logIn(late.Token))?.Trim(), "the token source gave an empty one"));
                }
                catch (Exception thrown)
                {
                    given.SetResult((null, thrown.Message));
                }
            }, null);
            await loop.AtMost(RenewWithinMs, given.Task);
            string? token;
            (token, failure) = given.Task.IsCompleted ? given.Task.Result : (null, "the token source did not answer in time");
            if (!given.Task.IsCompleted) caller.Post(_ => late.Cancel(), null);
            if (token is null or "") return;
            (current, dueAt) = (token, double.PositiveInfinity);
            Renewed?.Invoke(token);
        }
    }
}
