#if !NET
namespace System.Runtime.CompilerServices
{
    /// <summary>C# 9's records need this type, which .NET Standard 2.1 lacks.</summary>
    internal static class IsExternalInit
    {
    }
}
#endif
