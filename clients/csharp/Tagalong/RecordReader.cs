using System;
using System.IO;
using System.Text;

namespace Tagalong
{
    /// <summary>Reads the fields of one record. Throws InvalidDataException if it is malformed.</summary>
    internal sealed class RecordReader
    {
        private ArraySegment<byte> rest;

        public RecordReader(ArraySegment<byte> body) => rest = body;

        public bool Done => rest.Count == 0;

        public int Left => rest.Count;

        public ulong Number() => NumberIfWhole() ?? throw CutShort();

        public ulong? NumberIfWhole()
        {
            ulong n = 0;
            for (var shift = 0; !Done; shift += 7)
            {
                var next = Take(1)[0];
                if (shift == 63 && next > 1) throw new InvalidDataException("a record holds a number of more than 64 bits");
                n |= (ulong)(next & 127) << shift;
                if (next < 128) return n;
            }
            return null;
        }

        public bool Flag() => Number() != 0;

        public string Text() => Encoding.UTF8.GetString(Bytes());

        public ArraySegment<byte> Bytes() => Take(Number());

        public ArraySegment<byte> Take(ulong count)
        {
            if (count > (ulong)rest.Count) throw CutShort();
            var taken = rest.Slice(0, (int)count);
            rest = rest.Slice((int)count);
            return taken;
        }

        private static InvalidDataException CutShort() => new("a record is cut short");
    }
}
