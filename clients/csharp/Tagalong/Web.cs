using System;
using System.IO;
using System.Runtime.Serialization.Json;
using System.Threading;
using System.Threading.Tasks;
using System.Xml;
using System.Xml.Linq;

namespace Tagalong
{
    /// <summary>The client's own HTTP requests. .NET Standard reads and writes JSON as XML, which needs no reflection.</summary>
    internal static class Web
    {
        /// <summary>Asks a node, with a POST if there is a body. A refused token is renewed once. Throws only TagalongException.</summary>
        public static async Task<XElement> Fetch(Context context, string url, string token, double withinMs, CancellationToken done, XElement? body = null)
        {
            using var late = CancellationTokenSource.CreateLinkedTokenSource(done);
            using var alarm = context.Loop.After(withinMs, late.Cancel);
            var bytes = body == null ? null : Encode(body);
            try
            {
                return await FetchOnce(context.Loop.Platform, new Uri(url), token, bytes, late.Token);
            }
            catch (TagalongException refusal) when (refusal.Code == ErrorCode.Unauthenticated)
            {
                var renewed = await context.Tokens.Replace(token);
                if (renewed == token) throw;
                return await FetchOnce(context.Loop.Platform, new Uri(url), renewed, bytes, late.Token);
            }
        }

        public static XElement Field(string name, string type, params object[] content) => new(name, new XAttribute("type", type), content);

        /// <summary>Gives a node's URL in the one spelling that the client compares and extends.</summary>
        public static string CleanUrl(string? url) => Uri.TryCreate(url, UriKind.Absolute, out var parsed) && parsed.Scheme is "http" or "https"
            ? parsed.AbsoluteUri.TrimEnd('/')
            : throw new TagalongException(ErrorCode.BadRequest, $"\"{url}\" is not an http or https URL");

        private static async Task<XElement> FetchOnce(IPlatform platform, Uri url, string token, byte[]? body, CancellationToken late)
        {
            XElement answer;
            try
            {
                var request = platform.RequestAsync(url, token, body, late);
                await Loop.Within(request, late);
                var (status, bytes) = request.Result;
                if (status / 100 == 3) throw new IOException("it redirects to another address, and redirects are not followed");
                using var reader = JsonReaderWriterFactory.CreateJsonReader(bytes, XmlDictionaryReaderQuotas.Max);
                answer = XElement.Load(reader);
            }
            catch (Exception failure)
            {
                var why = late.IsCancellationRequested ? "it did not answer in time" : failure.GetBaseException().Message;
                throw new TagalongException(ErrorCode.Unavailable, $"no answer from {url.GetLeftPart(UriPartial.Authority)}: {why}");
            }
            return answer.Element("code")?.Value is { } code ? throw new TagalongException(code, answer.Element("detail")?.Value ?? code) : answer;
        }

        private static byte[] Encode(XElement body)
        {
            using var bytes = new MemoryStream();
            using (var writer = JsonReaderWriterFactory.CreateJsonWriter(bytes)) body.WriteTo(writer);
            return bytes.ToArray();
        }
    }
}
